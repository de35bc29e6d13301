package http

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store/codec"
)

// useShare makes the reservation a part of what the caller may take of share.
func (x *exchange) useShare(share *budget.Share) { x.reservation.Share = x.getTokenShare(share) }

func (x *exchange) getTokenShare(share *budget.Share) *budget.Share {
	if x.caller == nil {
		return share
	}
	return share.GetTokenShare(x.caller.Name())
}

// reserveResponse makes the reservation of a read cover size bytes of its response, beside its
// request. A size within the buffer of a stream needs nothing.
func (x *exchange) reserveResponse(size int) error {
	if size <= max(writeSize, x.responseMemory) {
		return nil
	}
	if x.reservation.Share == nil {
		x.useShare(x.service.Budget.Reads)
	}
	total := min(x.reservation.Size()-x.responseMemory+size, budget.MaxSize)
	err := x.reservation.Resize(x.request.Context(), total)
	if err == nil {
		x.responseMemory = size
	}
	return err
}

// reserveValue precedes the decoding of value. One that is not compressed is sent from the store's mapping.
func (x *exchange) reserveValue(value codec.Value) error {
	if !value.IsCompressed() {
		return nil
	}
	return x.reserveResponse(value.Size)
}

// reserveLargestValue precedes a response with the values of keys, which cannot report a refusal once it has started.
func (x *exchange) reserveLargestValue(read *service.Read, keys [][]byte) error {
	var largest codec.Value
	for _, key := range keys {
		value, _, _, err := read.Get(key)
		if err != nil {
			return err
		} else if value.IsCompressed() && value.Size > largest.Size {
			largest = value
		}
	}
	return x.reserveValue(largest)
}

// getItem is read.GetItem within the memory budget.
func (x *exchange) getItem(read *service.Read, key []byte) (item kv.Item, found bool, err error) {
	record, found, err := read.GetRecord(key)
	if err == nil {
		err = x.checkQuickSize(len(key) + record.Value.Size)
	}
	if err == nil {
		err = x.reserveValue(record.Value)
	}
	if err != nil {
		return kv.Item{}, false, err
	}
	if !x.isQuick {
		x.isSliced = true
		x.task.StartValue(record.Value.Size)
	}
	if !record.Value.IsCompressed() {
		return record.BuildItem(record.Value.Data), found, nil
	}
	err = read.Guard(func() error {
		item = record.BuildItem(record.Value.Decode())
		return nil
	})
	return item, found, err
}

// writeReserved is writeBytes for a response that holds memory. It ends the connection of a client
// that pauses while another waits for that memory.
func (x *exchange) writeReserved(data []byte) error {
	return x.reservation.WriteResponse(deadlineWriter{x}, x.abortResponse, data)
}

// deadlineWriter gives each write of a response writeTimeout. It also ends a long response of any route with the
// caller's token. A small write still passes, so that a stream can report that error.
type deadlineWriter struct{ *exchange }

func (w deadlineWriter) Write(data []byte) (int, error) {
	if w.writtenSize >= writeSize && len(data) >= minimalWriteSize {
		if err := w.checkCaller(); err != nil {
			return 0, err
		}
	}
	if w.isSliced {
		w.task.Step(len(data))
	}
	w.writtenSize += len(data)
	w.renewWriteDeadline()
	return w.writer.Write(data)
}
