package http

import (
	"net/http"
	"strconv"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func serveBackup(x *exchange) error {
	options := x.query.getReadOptions()
	options.AllowDiverged = true // The node may hold the only copy of its writes.
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	x.releaseView() // An administrator's backup can take hours, and other readers must not end it.
	x.setContentType(typeBinary)
	output := &stream{exchange: x}
	if err = x.service.WriteBackup(&read, output); err != nil && output.isStarted {
		panic(http.ErrAbortHandler) // The status is sent, so only a broken response can report the failure.
	}
	return err
}

func serveArchiver(isCheckpoint bool) func(*exchange) error {
	return func(x *exchange) error {
		request := service.ArchiveRequest{
			History: x.query.getUint("history"), Sequence: x.query.getUint("sequence"), IsCheckpoint: isCheckpoint,
			MaySkip: x.query.getBool("skip"),
		}
		if x.query.err != nil {
			return x.query.err
		}
		if text := x.request.Header.Get(apitypes.HeaderFirstChunk); text != "" {
			number, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				return errcode.New(errcode.InvalidRequest, "%s is %.64q, expected a number",
					apitypes.HeaderFirstChunk, text)
			}
			request.FirstChunk = &number
		}
		x.setContentType(typeBinary)
		x.writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold small frames back.
		return x.service.ServeArchiver(x.request.Context(), x.caller, request, flushingWriter{exchange: x})
	}
}

// Write implements io.Writer, without buffering.
func (s *stream) Write(data []byte) (int, error) {
	s.write(data)
	if s.err != nil {
		return 0, s.err
	}
	return len(data), nil
}
