# With standard error closed, a log line was committed over a page

Found by a model testing the extension. Report: `extension/error_log_overwrites_commit`.

**Symptom.** A host closed descriptor 2. A large transaction committed with a warning in page 3.

**Cause.** The write buffer's temporary file became descriptor 2. So could a cache file, an object of the
embedded store, an export or a socket.

**Fix.** `FileDescriptor` replaces a descriptor below 3 by a duplicate, and client sockets pass through
it. Another thread could still write between the two system calls. So the CLI's start, each open of a
database and each use of libcurl also occupy closed standard descriptors with `O_PATH` ones, on which
output fails as before.

**Cost.** Two system calls for each open. As with SQLite's own VFS, a host must then reopen a standard
descriptor with `dup2`.

**Test.** `test_error_log_overwrites_commit`.
