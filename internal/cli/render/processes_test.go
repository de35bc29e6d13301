package render

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// writeProcess describes a process under directory as Linux does. Its start time is its ID.
func writeProcess(t *testing.T, directory string, id, parentID int, name, arguments, status string) {
	path := filepath.Join(directory, fmt.Sprint(id))
	testutil.RequireNoError(t, os.MkdirAll(path, 0o700))
	for file, content := range map[string]string{
		"comm": name + "\n", "cmdline": strings.ReplaceAll(arguments, " ", "\x00"), "status": status,
		"stat": fmt.Sprintf("%d (%s) S %d%s %[1]d%[5]s\n", id, name, parentID, strings.Repeat(" 0", 17),
			strings.Repeat(" 0", 30)),
	} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(path, file), []byte(content), 0o600))
	}
}

func TestHAProxyReloadIsFoundInEachProcessModel(t *testing.T) {
	const idle, loading = "SigBlk:\t0000\nSigCgt:\t0800\n", "SigBlk:\t0800\nSigCgt:\t0000\n"
	tests := []struct {
		name, masterStatus string
		otherID, parentID  int
		arguments          string
		expected           bool
	}{
		{"master reads the configuration", loading, 15, 1, "haproxy", true},
		{"master has started another worker", idle, 30, 10, "haproxy", true},
		{"process with -sf", idle, 30, 1, "haproxy -sf 7", true},
		{"previous worker", idle, 15, 10, "haproxy", false},
		{"another HAProxy", idle, 30, 1, "haproxy -sf 8", false},
	}
	for _, test := range tests {
		directory := t.TempDir()
		writeProcess(t, directory, 10, 1, "haproxy", "haproxy -W", test.masterStatus)
		writeProcess(t, directory, 20, 10, "haproxy", "haproxy -W", "NSpid:\t20\t7\n")
		writeProcess(t, directory, test.otherID, test.parentID, "haproxy", test.arguments, "")
		if isReloading, isVisible := findHAProxyReload(directory, "7"); isReloading != test.expected || !isVisible {
			t.Errorf("%s: isReloading = %t, isVisible = %t, expected %t and true",
				test.name, isReloading, isVisible, test.expected)
		}
	}
}

func TestScriptThatStartsHAProxyIsNotAReloadingMaster(t *testing.T) {
	for _, name := range []string{"run-haproxy", "haproxy"} {
		directory := t.TempDir()
		writeProcess(t, directory, 10, 1, name, "/bin/sh "+name, "SigBlk:\t0000\nSigCgt:\t0000\n")
		writeProcess(t, directory, 20, 10, "haproxy", "haproxy -db", "")
		if isReloading, isVisible := findHAProxyReload(directory, "20"); isReloading || !isVisible {
			t.Errorf("%s: isReloading = %t, isVisible = %t, expected false and true", name, isReloading, isVisible)
		}
	}
}

func TestReloadWaitsBeforeNginxRunsOutOfProcesses(t *testing.T) {
	const workerCount = 32
	directory := t.TempDir()
	writeProcess(t, directory, 10, 1, "nginx", "nginx: master process", "")
	for i := range workerCount {
		writeProcess(t, directory, 100+i, 10, "nginx", "nginx: worker process", "")
	}
	nginx, other := &File{ReloadCommand: "nginx -s reload"}, &File{ReloadCommand: "systemctl reload coredns"}
	var oldCount int
	canReload := func() bool { return nginx.checkNginxProcesses(t.Context(), directory) == nil }
	for ; oldCount < maxNginxProcessCount && canReload(); oldCount += workerCount {
		for i := range workerCount {
			writeProcess(t, directory, 1000+oldCount+i, 10, "nginx", "nginx: worker process is shutting down", "")
		}
	}
	if expected := maxNginxProcessCount - 2*workerCount; oldCount != expected {
		t.Errorf("the reloads stop at %d old workers, expected %d, which leaves room for one more", oldCount, expected)
	}
	testutil.RequireNoError(t, other.checkNginxProcesses(t.Context(), directory))
}

func TestReloadOfAnInvisibleNginxWaitsUnlessItIsTrusted(t *testing.T) {
	nginx := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Server", "nginx/1.22.1")
	}))
	defer nginx.Close()
	invisible, visible := t.TempDir(), t.TempDir()
	writeProcess(t, visible, 10, 1, "nginx", "nginx: master process", "")
	file := &File{ReloadCommand: "docker kill -s HUP edge", ProbeURL: nginx.URL, isWatched: true}
	if err := file.checkNginxProcesses(t.Context(), invisible); !errors.Is(err, errNginxInvisible) {
		t.Errorf("error = %v without a visible nginx, expected %v", err, errNginxInvisible)
	}
	testutil.RequireNoError(t, file.checkNginxProcesses(t.Context(), visible))
	file.TrustsReload = true
	testutil.RequireNoError(t, file.checkNginxProcesses(t.Context(), invisible))
	// The command may start an nginx that is down.
	file.TrustsReload = false
	nginx.Close()
	testutil.RequireNoError(t, file.checkNginxProcesses(t.Context(), invisible))
}

func TestInvisibleHAProxyFailsTheWaitUnlessItIsTrusted(t *testing.T) {
	for _, test := range []struct {
		isVisible, isTrusted bool
		expected             apitypes.RenderFailure
	}{{false, false, apitypes.RenderProbe}, {false, true, ""}, {true, false, ""}} {
		renderer := &Renderer{
			Logger: slog.New(slog.DiscardHandler), File: File{isWatched: true, TrustsReload: test.isTrusted},
		}
		renderer.LiveMap = &LiveMap{renderer: renderer}
		renderer.LiveMap.recordVisibility(test.isVisible)
		if report := newReporter(renderer).buildReport(); report.IsProbed != test.isVisible ||
			report.Failure != test.expected {
			t.Errorf("%+v: IsProbed = %t, Failure = %q", test, report.IsProbed, report.Failure)
		}
	}
}

func TestOpenRestyCountsAsNginx(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Server", "openresty/1.25.3.1")
	}))
	defer proxy.Close()
	directory := t.TempDir()
	file := &File{ReloadCommand: "openresty -s reload", ProbeURL: proxy.URL, isWatched: true}
	if err := file.checkNginxProcesses(t.Context(), directory); !errors.Is(err, errNginxInvisible) {
		t.Errorf("error = %v without a visible process, expected %v", err, errNginxInvisible)
	}
	writeProcess(t, directory, 10, 1, "openresty", "nginx: master process", "")
	testutil.RequireNoError(t, file.checkNginxProcesses(t.Context(), directory))
}
