add_subdirectory(${PROJECT_SOURCE_DIR}/examples/exchange ${PROJECT_BINARY_DIR}/examples/exchange)

hst_add_test(exchange_test exchange_matching hst_example_support)
target_compile_definitions(exchange_test PRIVATE
                           EXCHANGE_ENGINE_PATH="$<TARGET_FILE:exchange_engine>"
                           EXCHANGE_GATEWAY_PATH="$<TARGET_FILE:exchange_gateway>"
                           EXCHANGE_TRADER_PATH="$<TARGET_FILE:exchange_trader>"
                           EXCHANGE_EXAMPLE_DIRECTORY="${hst_exchange_SOURCE_DIR}")
add_dependencies(exchange_test exchange_engine exchange_gateway exchange_trader)
