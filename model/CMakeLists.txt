# add_model_test(NAME ARGUMENT...): runs check.sh with the arguments.
function(add_model_test name)
  add_test(NAME model_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.sh ${ARGN})
  set_tests_properties(model_${name} PROPERTIES TIMEOUT 600)
endfunction()

add_model_test(handoff handoff verify ATTEMPT_COUNT=3 BYTE_COUNT=2)
add_model_test(consensus_disks consensus verify HAS_RESTARTS=1 HAS_CLONE=1)
add_model_test(consensus_elections consensus verify ELECTION_COUNT=2)
add_model_test(generations generations verify GENERATION_COUNT=4 RECORD_COUNT=3)
add_model_test(failover failover verify ORDER_COUNT=2)
foreach(model handoff consensus generations failover)
  add_model_test(${model}_variants ${model} variants)
endforeach()
