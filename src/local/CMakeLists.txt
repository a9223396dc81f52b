find_package(nlohmann_json REQUIRED)
tessera_folder(local tessera_config nlohmann_json::nlohmann_json)
