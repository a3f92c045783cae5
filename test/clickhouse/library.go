//go:build linux && cgo

package main

/*
#cgo LDFLAGS: -ldl
#include <dlfcn.h>
#include <stdlib.h>

static void *library;

#define CALL(returns, name, ...) ((returns (*)(__VA_ARGS__))dlsym(library, name))

static const char *load(const char *path) {
	library = dlopen(path, RTLD_NOW);
	if (!library || !dlsym(library, "chdb_set_signal_handlers_enabled")) return dlerror();
	CALL(void, "chdb_set_signal_handlers_enabled", int)(0);
	return NULL;
}

static void *open_session(char *path, char *config) {
	char *argv[] = {"clickhouse", path, config};
	void **session = CALL(void **, "chdb_connect", int, char **)(3, argv);
	return session ? *session : NULL;
}

static void *query(void *session, const char *sql) {
	return CALL(void *, "chdb_query", void *, const char *, const char *)(session, sql, "TSV");
}

static const char *failure(void *result) { return CALL(const char *, "chdb_result_error", void *)(result); }
static char *text(void *result) { return CALL(char *, "chdb_result_buffer", void *)(result); }
static size_t length(void *result) { return CALL(size_t, "chdb_result_length", void *)(result); }
static void discard(void *result) { CALL(void, "chdb_destroy_query_result", void *)(result); }
*/
import "C"

import (
	"errors"
	"unsafe"
)

// loadLibrary loads ClickHouse into this process.
func loadLibrary(path string) error {
	if failure := C.load(C.CString(path)); failure != nil {
		return errors.New(C.GoString(failure))
	}
	return nil
}

// openSession returns a session of the process's one database. It lasts as long as the process.
func openSession(dir, config string) (session, error) {
	handle := C.open_session(C.CString("--path="+dir), C.CString("--config-file="+config))
	if handle == nil {
		return nil, errors.New("ClickHouse could not open " + dir)
	}
	return func(sql string) (string, error) {
		statement := C.CString(sql)
		defer C.free(unsafe.Pointer(statement))
		result := C.query(handle, statement)
		defer C.discard(result)
		if failure := C.failure(result); failure != nil {
			return "", errors.New(C.GoString(failure))
		}
		return C.GoStringN(C.text(result), C.int(C.length(result))), nil
	}, nil
}
