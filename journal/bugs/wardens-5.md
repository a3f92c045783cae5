# wardens-5: the OpenAPI description called every map an integer

**Found by** a tester, as wardens-5.

**Showed.** A client that was generated from `/v1/openapi.json` could not decode an answer with `ranges`. `service_labels` had the same fault.

**Cause.** The generator took any type that it did not know for an integer.

**Fix.** It describes maps, and stops at any other type that it does not know.

**Test.** The test that compares `openapi.json` with package `api`, in `internal/serve/httpapi`, fails with the earlier file.
