# CTest includes this file after it has listed the tests of sim_test. It starts those with the highest COST first, so
# that a long simulation does not run alone at the end. The order has no effect on a result.
foreach(test IN LISTS sim_test_TESTS)
  if(test MATCHES "SharedCore|LostHeartbeats|KnownIssueHostileTest|ViewerThatResumesAtOneSender")
    set_tests_properties("${test}" PROPERTIES COST 2000)
  elseif(test MATCHES "BusyPoolTest|ProjectScenarioTest|SiteLossTest|CpuOverloadTest|LargePoolTest")
    set_tests_properties("${test}" PROPERTIES COST 1000)
  endif()
endforeach()
