# C++ programs of 2aa85e4 crashed with the new libraries

**Found by** an independent model testing the clients.

**Symptom.** After an upgrade, a feed consumer that was linked against 2aa85e4 got SIGSEGV, and a trader failed with "cpu_clock must be set".

**Cause.** Several C++ types had gained fields, and both libraries had kept their sonames.

**Fix.** Both have version 2. The C ABI is unchanged, and a new soname alone would have stopped every C program and installed Python package, so `libhst.so.1` remains with only the C symbols.
The loader now refuses an old C++ program instead of running it with wrong layouts.

**Cost.** C++ programs must be compiled again. An installation is 3 MB larger.

**Test.** `check_sonames` in `cmake_install_test`.
