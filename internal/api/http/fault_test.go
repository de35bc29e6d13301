package http

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

// hookedRecorder calls beforeWrite before it reads the bytes of each Write.
type hookedRecorder struct {
	*httptest.ResponseRecorder
	beforeWrite func(data []byte)
}

func (r hookedRecorder) Write(data []byte) (int, error) {
	r.beforeWrite(data)
	return r.ResponseRecorder.Write(data)
}

func TestDiskErrorDuringAResponseAbortsOnlyThatResponse(t *testing.T) {
	for _, target := range []string{"/v1/kv/a", "/v1/scan"} {
		t.Run(target, func(t *testing.T) {
			f := newFixture(t)
			f.CommitOps(blocktest.Put("a", strings.Repeat("v", 8*writeSize)))
			defer func() {
				if recovered := recover(); recovered != any(http.ErrAbortHandler) || f.Store.CheckIntegrity() == nil {
					t.Errorf("panic = %v and damage = %v, expected an abort and damage", recovered,
						f.Store.CheckIntegrity())
				}
			}()
			writer := hookedRecorder{httptest.NewRecorder(), func([]byte) { f.TruncateFiles() }}
			f.handler.ServeHTTP(writer, httptest.NewRequest(http.MethodGet, "http://localhost"+target, nil))
		})
	}
}

func TestValueThatChangesDuringAResponseAbortsIt(t *testing.T) {
	f := newFixture(t)
	f.CommitOps(blocktest.Put("a", strings.Repeat("v", 8*writeSize)+"end of the value"))
	defer func() {
		if recovered := recover(); recovered != any(http.ErrAbortHandler) {
			t.Errorf("panic = %v, expected an abort", recovered)
		}
	}()
	writer := hookedRecorder{httptest.NewRecorder(), func([]byte) { f.CorruptText("end of the value") }}
	f.handler.ServeHTTP(writer, httptest.NewRequest(http.MethodGet, "http://localhost/v1/kv/a", nil))
}
