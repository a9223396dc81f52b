// Samples of stored bytes, in files whose lines are a name and the bytes in hexadecimal.
#pragma once

#include <fstream>

#include "format/samples.h"

namespace tessera {

// Compares with the sample of that name, and returns the sample.
inline std::string expect_sample_in(const std::string& file_name, const std::string& name, Bytes written) {
  std::ifstream file(TESSERA_FORMAT_SAMPLES "/" + file_name);
  std::string sample;
  for (std::string label, hex; file >> label >> hex;) {
    for (size_t at = 0; label == name && at < hex.size(); at += 2)
      sample += static_cast<char>(std::stoi(hex.substr(at, 2), nullptr, 16));
  }
  std::string hex;
  for (const unsigned char byte : written)
    hex += {"0123456789abcdef"[byte / 16], "0123456789abcdef"[byte % 16]};
  EXPECT_TRUE(written == sample) << "this build writes\n" << name << " " << hex;
  return sample;
}

}  // namespace tessera
