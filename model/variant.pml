/* Each model lists its variants in `mtype:variant`, one on each line, and -DVARIANT=NAME must give a counterexample
   for each. A mutant removes one rule. A witness asserts that a scenario is unreachable, to show that the model
   contains it. */

#ifndef VARIANT
#define VARIANT Unmodified
#endif
#define IS(name) (VARIANT == name)
#define WITNESS(name, condition) assert(!(IS(name) && (condition)))

#define MAX(left, right) ((left) > (right) -> (left) : (right))
