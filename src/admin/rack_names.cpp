#include "admin/rack_names.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <locale>

namespace tessera {
namespace {

bool differ_only_by_case(const std::string& one, const std::string& other) {
  using boost::locale::conv::utf_to_utf;
  static const std::locale kUnicode("C.UTF-8");
  return one != other && boost::iequals(utf_to_utf<wchar_t>(one), utf_to_utf<wchar_t>(other), kUnicode);
}

}  // namespace

std::optional<std::string> find_clash_of_racks(std::span<const ServerSpec> before,
                                               std::span<const ServerSpec> after) {
  for (const ServerSpec& server : after) {
    if (std::ranges::count(before, server.rack, &ServerSpec::rack) != 0) continue;
    for (const ServerSpec& other : after) {
      if (differ_only_by_case(server.rack, other.rack))
        return "the racks `" + server.rack + "` and `" + other.rack +
               "` differ only by case; spell them alike";
    }
  }
  return std::nullopt;
}

}  // namespace tessera
