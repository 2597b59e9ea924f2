# The build had the version of a release with which it cannot talk

**Found by** a comparison of the manual's promises, by a model.

**Symptom and cause.** Packages and `status` said 0.1.0 although the RPC protocol had changed, so `apt` saw no upgrade and
`status` could not tell old servers from new ones. The version in `CMakeLists.txt` had not been raised.

**Fix.** The version is 0.2.0. The CMake package accepts requests for 0.1, since the C interface is compatible. **Cost:** none.
