package compat

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

const nginxReloadConfig = `daemon off;
pid nginx.pid;
events {}
http {
    access_log off;
    client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
    map a $route { include routes.map; }
    geo $block { %s }
    server { listen %s; return 200 $route; }
}
`

// The first reload has read the routes, and still reads the long list, when the routes change.
func TestNginxReloadScriptIgnoresAnEarlierReload(t *testing.T) {
	requireProgram(t, "nginx")
	t.Parallel()
	t.Run("by the script", func(t *testing.T) { checkOverlappingReload(t, true) })
	// A script that is killed after its signal leaves the same state: a load without the lock.
	t.Run("by a signal", func(t *testing.T) { checkOverlappingReload(t, false) })
}

func checkOverlappingReload(t *testing.T, isFirstByScript bool) {
	t.Helper()
	directory, address := t.TempDir(), testcluster.FormatAddress(testcluster.ReservePorts(t))
	writeFile := func(name, content string) {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	fetchAnswer := func() string {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address, nil)
		request.Close = true
		response, err := testutil.HTTPClient.Do(request)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	var networks strings.Builder
	for i := range 1 << 20 {
		fmt.Fprintf(&networks, "11.%d.%d.%d x;\n", i>>16, byte(i>>8), byte(i))
	}
	writeFile("routes.map", "a old;")
	writeFile("nginx.conf", fmt.Sprintf(nginxReloadConfig, &networks, address))
	// The signal needs only the path of the PID file, and is then sent at once.
	writeFile("signal.conf", "pid nginx.pid; events {}")
	startProgram(t, nil, "nginx", "-e", "stderr", "-p", directory, "-c", "nginx.conf")
	testcluster.WaitUntil(t, "nginx answers", func() bool { return fetchAnswer() == "old" })

	reload := formatNginxReload(directory, []string{"-e", "stderr", "-p", directory, "-c", "signal.conf"})
	first := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", directory, "-c", "signal.conf",
		"-s", "reload")
	if isFirstByScript {
		first = exec.CommandContext(t.Context(), "sh", "-c", reload)
	}
	testutil.RequireNoError(t, first.Start())
	time.Sleep(150 * time.Millisecond) // With any other timing, the test passes without overlapping reloads.
	writeFile("routes.map", "a new;")
	testutil.RequireNoError(t, exec.CommandContext(t.Context(), "sh", "-c", reload).Run())
	if answer := fetchAnswer(); answer != "new" {
		t.Errorf("answer after the reload = %q, expected new", answer)
	}
	testutil.RequireNoError(t, first.Wait())
}
