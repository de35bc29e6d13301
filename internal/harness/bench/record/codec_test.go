package record

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/probe"
	"github.com/hulvane/epilog/internal/harness/bench/realtime"
)

var smallFile = File{
	PlanID: "plan",
	Host: &Host{Index: 3, Resolution: finestResolution, Pauses: []realtime.Pause{
		{Start: time.Second, Duration: 7 * time.Millisecond}, {Start: 3 * time.Second, Duration: time.Second},
	}, Loads: []Load{{40, 3, 12, 0}, {100, 55, 90, 7}}, ProbeDelays: []time.Duration{0, time.Second}, Nodes: []Node{{
		Name: "replica-1", Progress: []Progress{{time.Second, 9}, {2 * time.Second, 4}},
		Samples: []Sample{
			{Key: 8, Index: 4, Found: true}, {Key: 9, Index: 9}, {Key: 4, Index: 9, Found: true, Version: 7},
		},
	}}},
	Writer: &Writer{Outcomes: []Outcome{
		{5, time.Millisecond, time.Second, 0}, {}, {Omission: Unsent}, {4, 0, 60 * time.Millisecond, 0},
	}},
}

func encodeFile(t testing.TB, file File, maxSize int) []byte {
	data, err := Encode(file, maxSize)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestDecodeRestoresAFileAndRejectsItsPrefixes(t *testing.T) {
	data := encodeFile(t, smallFile, 0)
	if decoded, err := Decode(data); err != nil || !reflect.DeepEqual(decoded, smallFile) {
		t.Errorf("decoded %+v and %+v with error %v", decoded.Host, decoded.Writer, err)
	}
	for size := range data {
		if _, err := Decode(data[:size]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(data))
		}
	}
}

func TestLongRunFitsWithoutUnderstatingAnyTime(t *testing.T) {
	const maxSize = 56 << 20 / 900
	random := rand.New(rand.NewPCG(1, 1))
	var node Node
	for event := (Progress{}); event.At < 15*time.Minute; {
		event.At += time.Duration(1 + random.Int64N(int64(14*time.Millisecond)))
		event.Index += 8 + random.Uint64N(13)
		node.Progress = append(node.Progress, event)
		if random.IntN(10) == 0 {
			node.Samples = append(node.Samples, Sample{
				dataset.KeyID(random.Uint64N(16e6)), event.Index, true, random.Uint64N(event.Index),
			})
		}
	}
	longestPause := realtime.Pause{Start: 15 * time.Minute, Duration: time.Second}
	var pauses []realtime.Pause
	for start := time.Duration(0); start < longestPause.Start-time.Second; start += 30 * time.Millisecond {
		pauses = append(pauses, realtime.Pause{Start: start, Duration: time.Duration(5e6 + random.Int64N(20e6))})
	}
	data := encodeFile(t, File{Host: &Host{Pauses: append(pauses, longestPause), Nodes: []Node{node}}}, maxSize)
	decoded, err := Decode(data)
	if err != nil || len(data) > maxSize || decoded.Host.Resolution > 20*time.Millisecond {
		t.Fatalf("%d bytes with error %v, expected at most %d at a resolution of 20 ms or better", len(data), err,
			maxSize)
	}
	if kept := decoded.Host.Pauses; kept[len(kept)-1] != longestPause {
		t.Errorf("the last pause is %v, expected %v", kept[len(kept)-1], longestPause)
	}
	t.Logf("%d events in %d bytes at %v", len(node.Progress), len(data), decoded.Host.Resolution)
	rounded := decoded.Host.Nodes[0].Progress
	for _, event := range node.Progress {
		for rounded[0].Index < event.Index {
			rounded = rounded[1:]
		}
		if excess := rounded[0].At - event.At; excess < 0 || excess >= decoded.Host.Resolution {
			t.Fatalf("index %d moved by %v, expected [0, %v)", event.Index, excess, decoded.Host.Resolution)
		}
	}
}

func TestProbeDelaysOfASlowHostFitAndAreRoundedDown(t *testing.T) {
	const maxSize = 56 << 20 / 900
	random := rand.New(rand.NewPCG(1, 1))
	host := &Host{Nodes: make([]Node, 1)}
	for at := time.Duration(0); at < 20*time.Minute; at += probe.Interval {
		host.ProbeDelays = append(host.ProbeDelays, time.Duration(random.ExpFloat64()*float64(30*time.Millisecond)))
	}
	for event := (Progress{}); event.At < 20*time.Minute; {
		event.At += time.Duration(1 + random.Int64N(int64(60*time.Millisecond)))
		event.Index += 40 + random.Uint64N(40)
		host.Nodes[0].Progress = append(host.Nodes[0].Progress, event)
	}
	data := encodeFile(t, File{Host: host}, maxSize)
	decoded, err := Decode(data)
	if err != nil || len(data) > maxSize || decoded.Host.Resolution > 20*time.Millisecond {
		t.Fatalf("%d bytes with error %v, expected at most %d at a resolution of 20 ms or better", len(data), err,
			maxSize)
	}
	t.Logf("%d bytes at %v", len(data), decoded.Host.Resolution)
	for i, delay := range host.ProbeDelays {
		if loss := delay - decoded.Host.ProbeDelays[i]; loss < 0 || loss >= decoded.Host.Resolution/2 {
			t.Fatalf("delay %d fell by %v, expected [0, %v)", i, loss, decoded.Host.Resolution/2)
		}
	}
}

func TestHistogramQuantilesAreCloseUpperBounds(t *testing.T) {
	var merged Histogram
	for i := range 1000 {
		var single Histogram
		single.AddDuration(time.Duration(i+1)*time.Millisecond, 3)
		merged.Merge(single)
	}
	for quantile, expected := range map[float64]time.Duration{
		0.5: 500 * time.Millisecond, 0.99: 990 * time.Millisecond, 1: time.Second,
	} {
		if actual := merged.GetQuantile(quantile); actual < expected || actual > expected*11/10 {
			t.Errorf("quantile %v = %v, expected up to 10%% above %v", quantile, actual, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeFile(f, smallFile, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := Decode(data); err == nil {
			if _, err := Decode(encodeFile(t, file, 0)); err != nil {
				t.Errorf("a decoded file does not survive encoding: %v", err)
			}
		}
	})
}
