package fleet

import (
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// fillValue sets every field under value to a different number or text.
func fillValue(value reflect.Value, counter *int64) {
	*counter++
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(*counter, 0).UTC()))
	case kind == reflect.Struct:
		for i := range value.NumField() {
			fillValue(value.Field(i), counter)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), counter)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fillValue(value.Index(0), counter)
		fillValue(value.Index(1), counter)
	case kind == reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(*counter).Convert(value.Type()))
	}
}

func TestReportCarriesEveryFieldOfAStatus(t *testing.T) {
	var expected apitypes.Status
	fillValue(reflect.ValueOf(&expected).Elem(), new(int64))
	expected.Counters = apitypes.Counters{}
	observed, err := decodeReport(wire.NewReader(appendReport(nil, 0, expected)), time.Now())
	if err != nil || !reflect.DeepEqual(*observed.report, expected) {
		t.Errorf("decoded %s, %v, expected %s; add a new field to the end of codeReport",
			apitypes.Marshal(observed.report), err, apitypes.Marshal(expected))
	}
}

func TestReportOfAnotherReleaseIsRead(t *testing.T) {
	encoded := appendReport(nil, 0, buildReport("site", 7))
	for name, variant := range map[string][]byte{"older": encoded[:len(encoded)-1], "newer": append(encoded, 1, 2, 3)} {
		if observed, err := decodeReport(wire.NewReader(variant), time.Now()); err != nil ||
			observed.report.AppliedIndex != 7 {
			t.Errorf("report of an %s release: %+v, %v", name, observed.report, err)
		}
	}
}

func TestReportListsAreLimited(t *testing.T) {
	encoded := appendReport(nil, 0, apitypes.Status{Alarms: make([]string, 2*maxListLength)})
	if observed, err := decodeReport(wire.NewReader(encoded), time.Now()); err != nil ||
		len(observed.report.Alarms) != maxListLength {
		t.Errorf("decoded %d alarms, %v, expected %d", len(observed.report.Alarms), err, maxListLength)
	}
	decoder := &codec{input: wire.NewReader(wire.AppendUvarints(nil, maxListLength+1))}
	codeList(decoder, new([]string), func(*string) {})
	if decoder.input.Err() == nil {
		t.Error("accepted a list over the limit")
	}
}
