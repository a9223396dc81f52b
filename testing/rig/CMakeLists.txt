find_package(nlohmann_json REQUIRED)
tessera_folder(rig nlohmann_json::nlohmann_json)
