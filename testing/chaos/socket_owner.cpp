#include "chaos/socket_owner.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <filesystem>

#include "net/descriptor.h"

namespace tessera::chaos {

uint64_t peer_socket(int connection) {
  sockaddr_in ours{};
  sockaddr_in theirs{};
  socklen_t size = sizeof ours;
  if (getsockname(connection, reinterpret_cast<sockaddr*>(&ours), &size) != 0 ||
      getpeername(connection, reinterpret_cast<sockaddr*>(&theirs), &size) != 0) {
    return 0;
  }
  // sock_diag(7) looks one socket up by its addresses, where /proc/net/tcp would list the whole machine's.
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } const query{{.nlmsg_len = sizeof query, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
                {.sdiag_family = AF_INET,
                 .sdiag_protocol = IPPROTO_TCP,
                 .idiag_states = ~0U,
                 .id = {.idiag_sport = theirs.sin_port,
                        .idiag_dport = ours.sin_port,
                        .idiag_src = {theirs.sin_addr.s_addr},
                        .idiag_dst = {ours.sin_addr.s_addr},
                        .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const net::Descriptor kernel(
      net::or_throw(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG), "sock_diag"));
  net::or_throw(send(kernel.get(), &query, sizeof query, 0), "sock_diag");
  net::or_throw(recv(kernel.get(), &reply, sizeof reply, 0), "sock_diag");
  return reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY ? reply.body.idiag_inode : 0;
}

std::set<uint64_t> sockets_of(pid_t pid) {
  namespace fs = std::filesystem;
  constexpr std::string_view kPrefix = "socket:[";
  std::set<uint64_t> inodes;
  std::error_code gone;
  for (fs::directory_iterator file("/proc/" + std::to_string(pid) + "/fd", gone);
       file != fs::directory_iterator(); file.increment(gone)) {
    const std::string target = fs::read_symlink(file->path(), gone);
    if (target.starts_with(kPrefix)) inodes.insert(std::stoull(target.substr(kPrefix.size())));
  }
  return inodes;
}

}  // namespace tessera::chaos
