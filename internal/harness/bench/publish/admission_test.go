package publish

import (
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestAdmissionOfAPublicationCoversOnlyItsStaging(t *testing.T) {
	samples := []record.AdmissionSample{
		{At: 1 * time.Second, Admission: apitypes.Admission{WriteLimit: 20}},
		{At: 2 * time.Second, Admission: apitypes.Admission{
			WriteLimit: 6, StagingLimit: 4, SlowestSite: "near", StagingBytes: 1,
		}},
		{At: 3 * time.Second, Admission: apitypes.Admission{
			WriteLimit: 2, StagingLimit: 1, SlowestSite: "far", QueueDelayMs: 300, IsLimiting: true, StagingBytes: 1,
		}},
		{At: 5 * time.Second, Admission: apitypes.Admission{WriteLimit: 20, StagingBytes: 1}},
	}
	actual := summarizeAdmission([]Measurement{{End: 4 * time.Second, IsPublication: true}}, samples)
	expected := &record.AdmissionSummary{
		StagingSeconds: 0.2, WriteLimit: 4, StagingLimit: 2.5, QueueDelayMs: 150,
		LimitingShares: map[string]float64{"far": 0.5},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("summary = %+v, expected %+v", actual, expected)
	}
}
