# A call in an injected class was not declared

**Found by:** An independent tester, a model, after de9bb3d8.

**How it showed:** After the loss of a worker, 10 of 10 runs got version 0 of a change that every build had.

**Cause:** A workflow omitted the classes that another handler refers to. For a lambda those include everything that its class wires.

**Fix:** A workflow that refers to an overridable method with a `WorkflowContext` parameter, or has a field for a workflow or a function of the context, declares all calls on the class path.

**Test:** `BuildIdsTest.workflowDeclaresTheCallsOfAnInjectedImplementation`.

**Cost:** Such a workflow records the starts of its steps for as long as another workflow has a call. Injected code that gets the context only inside another object is still missed.
