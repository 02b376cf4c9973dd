find_package(Python3 3.11 REQUIRED COMPONENTS Interpreter)

add_test(NAME audit_checks_test COMMAND Python3::Interpreter -m unittest tests.system.audit.checks_test
         tests.system.audit.outcome_checks_test
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME audit_block_device_test COMMAND Python3::Interpreter -m unittest tests.system.audit.block_device_test
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})

foreach(application IN ITEMS echo orders)
  add_test(NAME audit_${application}_test
           COMMAND Python3::Interpreter -m tests.system.audit run ${application} --program $<TARGET_FILE:hst_program>
                   --duration 20 --liveness-timeout 10 --replica-count 1
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  hst_add_consumer_test(audit_replicated_${application}_test
                        ${HST_PYTHON_COMMAND} -m tests.system.audit run ${application} --program $<TARGET_FILE:hst_program>
                        --duration 20 --liveness-timeout 10
                        WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endforeach()

add_test(NAME audit_account_checks_test COMMAND Python3::Interpreter -m unittest tests.system.audit.account_checks_test
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME audit_accounts_test
         COMMAND Python3::Interpreter -m tests.system.audit.accounts --duration 20 --program $<TARGET_FILE:hst_program>
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})

add_test(NAME audit_caveats_test
         COMMAND Python3::Interpreter -m tests.system.audit.caveats_runner --program $<TARGET_FILE:hst_program>
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
