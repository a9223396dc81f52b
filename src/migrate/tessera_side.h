// A Tessera cluster as one side of a migration.
#pragma once

#include "client/settings.h"
#include "migrate/side.h"
#include "tessera/tessera.hpp"

namespace tessera::migrate {

class TesseraSide final : public Side {
 public:
  // The settings must be those of the file that TESSERA_CONFIG names.
  explicit TesseraSide(ClientSettings settings);

  std::unique_ptr<Scan> scan() override;
  std::unique_ptr<Feed> follow() override;
  std::vector<Value> read(std::span<const std::string> keys) override;
  void write(std::span<const std::string> keys, std::span<const Value> values) override;
  Keys lacking(std::span<const std::string> keys) override;
  void expect_keys(uint64_t keys) override;

 private:
  ClientSettings settings_;
  Client client_;
};

}  // namespace tessera::migrate
