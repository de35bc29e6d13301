package ruleset

import (
	"net/http"
	"slices"
	"testing"

	"github.com/hulvane/epilog/client"
)

func TestListHistorySendsOptionsWithEveryPage(t *testing.T) {
	nextIndexes := map[string]uint64{"": 20, "20": 10}
	queries := make(chan string, 3)
	connection := startServer(t, func(request *http.Request) (int, any) {
		query := request.URL.Query()
		queries <- query.Get("index") + " " + query.Get("limit") + " " + query.Get("count_deleted")
		return http.StatusOK, client.History{
			Entries: make([]client.HistoryEntry, 1), NextIndex: nextIndexes[query.Get("index")],
		}
	})
	if _, err := ListHistory(t.Context(), connection, "rules/", 5, client.WithDeletedCounts()); err != nil {
		t.Fatal(err)
	}
	actual, expected := []string{<-queries, <-queries, <-queries}, []string{" 5 true", "20 4 true", "10 3 true"}
	if !slices.Equal(actual, expected) {
		t.Errorf("index, limit and count_deleted of the pages = %q, expected %q", actual, expected)
	}
}
