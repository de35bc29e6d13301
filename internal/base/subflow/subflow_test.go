package subflow

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

const roundTrip, owner = 20 * time.Millisecond, "owner"

// slowWriter carries 200 kB/s, as TCP does at 5% loss.
type slowWriter struct{ io.Writer }

func (w slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / 200_000)
	return w.Writer.Write(data)
}

// transferStream sends size bytes, and returns the longest wait for a byte. wrapSubflow may replace the connection of a
// subflow, or refuse it with nil.
func transferStream(
	t *testing.T, size int, isLossBound bool, wrapSubflow func(*io.PipeWriter) io.Writer,
) (maxWait time.Duration, _ error) {
	sent := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	var registry Registry
	input, output := io.Pipe()
	go func() {
		sender := registry.NewSender(t.Context(), owner, slowWriter{output}, func() (time.Duration, float64, bool) {
			return roundTrip, 200_000, isLossBound
		})
		_, _ = sender.Write(sent)
		sender.Close()
		output.Close()
	}()
	receiver := NewReceiver(t.Context(), input, func(ctx context.Context, request Request) (io.ReadCloser, error) {
		if registry.ServeRequest(ctx, "another", request, io.Discard) == nil {
			t.Error("another owner has got a segment")
		}
		input, output := io.Pipe()
		var connection io.Writer = output
		if request.Segment == nil {
			if connection = wrapSubflow(output); connection == nil {
				return nil, ErrRefused
			}
		}
		context.AfterFunc(ctx, func() { input.Close() })
		go func() { output.CloseWithError(registry.ServeRequest(ctx, owner, request, slowWriter{connection})) }()
		return input, nil
	})
	defer time.Sleep(time.Minute) // The writers notice the end.
	defer receiver.Close()
	var received bytes.Buffer
	for {
		startTime := time.Now()
		_, err := io.CopyN(&received, receiver, 1000)
		maxWait = max(maxWait, time.Since(startTime))
		if !bytes.HasPrefix(sent, received.Bytes()) || errors.Is(err, io.EOF) && received.Len() != size {
			t.Fatalf("the %d received bytes differ from the %d sent ones", received.Len(), size)
		}
		if errors.Is(err, io.EOF) {
			return maxWait, nil
		} else if err != nil {
			return maxWait, err
		}
	}
}

func TestSubflowsMultiplyTheRate(t *testing.T) {
	for _, test := range []struct {
		name                   string
		isLossBound, isRefused bool
		expected               time.Duration
	}{
		{"without loss", false, false, 9 * time.Second},
		{"with subflows", true, false, time.Second},
		{"with subflows that reach another node", true, true, 9 * time.Second},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := transferStream(t, 1_800_000, test.isLossBound, func(output *io.PipeWriter) io.Writer {
				if test.isRefused {
					return nil
				}
				return output
			})
			duration := time.Since(startTime) - time.Minute
			if err != nil || (duration-test.expected).Abs() > test.expected/10 {
				t.Errorf("%s: took %v with error %v, expected about %v", test.name, duration, err, test.expected)
			}
		})
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestStalledSubflowDelaysTheStreamBriefly(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var writeCount atomic.Int64
		maxWait, err := transferStream(t, 4_000_000, true, func(output *io.PipeWriter) io.Writer {
			return writerFunc(func(data []byte) (int, error) {
				if count := writeCount.Add(1); count == 20 || count == 100 {
					time.Sleep(5 * time.Second)
				}
				return output.Write(data)
			})
		})
		if err != nil || maxWait > 500*time.Millisecond {
			t.Errorf("waited %v with error %v, expected at most 500ms", maxWait, err)
		}
	})
}

func TestBrokenSubflowEndsTheStream(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		errReset := errors.New("connection reset")
		var writeCount atomic.Int64
		_, err := transferStream(t, 1_000_000, true, func(output *io.PipeWriter) io.Writer {
			return writerFunc(func(data []byte) (int, error) {
				if writeCount.Add(1) == 20 {
					output.CloseWithError(errReset)
				}
				return output.Write(data)
			})
		})
		if !errors.Is(err, errReset) {
			t.Errorf("error = %v, expected %v", err, errReset)
		}
	})
}

func FuzzReceiver(f *testing.F) {
	segment, end := record{kindSegment, 0, []byte("a")}.encode(), record{kind: kindEnd, number: 1}.encode()
	f.Add(bytes.Join([][]byte{segment, end}, nil))
	f.Add(bytes.Join([][]byte{record{kindInvitation, 1, []byte("\x08id")}.encode(), segment, segment}, nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		refuse := func(context.Context, Request) (io.ReadCloser, error) { return nil, ErrRefused }
		receiver := NewReceiver(ctx, io.NopCloser(bytes.NewReader(encoded)), refuse)
		defer receiver.Close()
		if received, _ := io.ReadAll(receiver); len(received) > len(encoded) {
			t.Errorf("received %d bytes from %d", len(received), len(encoded))
		}
	})
}

func TestSubflowsThatGainNothingAreRetired(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const size, linkBytesPerSecond = 1_600_000, 200_000
		var registry Registry
		link := rate.NewLimiter(linkBytesPerSecond, headerSize+maxSegmentSize)
		shareLink := func(output io.Writer) io.Writer {
			return writerFunc(func(data []byte) (int, error) {
				time.Sleep(link.ReserveN(time.Now(), len(data)).Delay())
				return output.Write(data)
			})
		}
		input, output := io.Pipe()
		go func() {
			sender := registry.NewSender(t.Context(), owner, shareLink(output), func() (time.Duration, float64, bool) {
				return roundTrip, linkBytesPerSecond, true
			})
			_, _ = sender.Write(make([]byte, size))
			sender.Close()
			output.Close()
		}()
		var openCount atomic.Int64
		receiver := NewReceiver(t.Context(), input, func(ctx context.Context, request Request) (io.ReadCloser, error) {
			input, output := io.Pipe()
			context.AfterFunc(ctx, func() { input.Close() })
			go func() {
				openCount.Add(1)
				defer openCount.Add(-1)
				output.CloseWithError(registry.ServeRequest(ctx, owner, request, shareLink(output)))
			}()
			return input, nil
		})
		defer time.Sleep(time.Minute) // The writers notice the end.
		defer receiver.Close()
		if _, err := io.CopyN(io.Discard, receiver, size/2); err != nil || openCount.Load() > 0 {
			t.Errorf("%d subflows are open after 4 s with error %v, expected none", openCount.Load(), err)
		}
		if count, err := io.Copy(io.Discard, receiver); err != nil || count != size/2 {
			t.Errorf("the rest has %d bytes with error %v, expected %d", count, err, size/2)
		}
	})
}
