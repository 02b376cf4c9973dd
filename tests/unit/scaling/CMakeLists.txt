hst_add_test(scaling_test hst_connection hst_replication hst_sim_controller hst_simulator hst_test_support SHARD_COUNT 4)
target_sources(scaling_test PRIVATE ../replication/test_cluster.cpp ../replication/workload.cpp ../server/server_fixture.cpp)
set_target_properties(scaling_test PROPERTIES UNITY_BUILD OFF)

# These layers are compiled again, with a callback in each basic block. Their objects precede the libraries'.
foreach(layer storage log_repair consensus ownership log_group accounts replication server controller)
  get_target_property(sources hst_${layer} SOURCES)
  add_library(counted_${layer} OBJECT ${sources})
  target_link_libraries(counted_${layer} PRIVATE hst_${layer})
  target_compile_options(counted_${layer} PRIVATE -O1 -fsanitize-coverage=trace-pc)
  set_target_properties(counted_${layer} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_sources(scaling_test PRIVATE $<TARGET_OBJECTS:counted_${layer}>)
endforeach()
