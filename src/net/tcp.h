// TCP streams and listeners.
#pragma once

#include "net/loop.h"
#include "net/poller.h"
#include "net/resolver.h"

namespace tessera::net {

std::unique_ptr<Stream> tcp_connect(Env& env, Poller& poller, Resolver& resolver, const std::string& address,
                                    StreamEvents& events);
std::unique_ptr<Stream> tcp_adopt(Env& env, Poller& poller, Descriptor socket, StreamEvents& events);
std::unique_ptr<Listener> tcp_listen(Env& env, Poller& poller, const std::string& address,
                                     std::function<void(Descriptor)> accept, Descriptor listening);

}  // namespace tessera::net
