package dashboard

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
)

var screenshotDirectory = flag.String("screenshots", "", "write a screenshot of each page at each width to `DIR`")

const (
	browserTimeout           = 3 * time.Minute
	phoneWidth, desktopWidth = 390, 1440
	viewportHeight           = 900
)

// browser is one tab of a headless Chromium, which can resolve no host name.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) *browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WSURLReadTimeout(browserTimeout),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium does not start as root without it
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	ctx, closeAllocator := chromedp.NewExecAllocator(ctx, options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() {
		closeTab()
		closeAllocator()
		cancelTimeout()
	})
	return &browser{t: t, ctx: ctx}
}

func serveSource(t *testing.T, source Source) (url string) {
	t.Helper()
	server := httptest.NewServer(NewHandler(source))
	t.Cleanup(server.Close)
	return server.URL + "/"
}

func (b *browser) runSteps(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, steps...))
}

func (b *browser) evaluateText(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return text
}

// waitForText returns once the visible text of the page matches pattern.
func (b *browser) waitForText(pattern string) {
	b.t.Helper()
	e2e.WaitUntil(b.t, "the page matches "+pattern, func() bool {
		text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText")) // fails during a navigation
		return err == nil && regexp.MustCompile(pattern).MatchString(text)
	})
}

func TestBrowserFollowsTrackerThroughOutages(t *testing.T) {
	tab := startBrowser(t)
	fleet := e2e.StartFleet(t, 1)
	tracker := fleet.Trackers[0]
	url := regexp.MustCompile(`http://\S+`).FindString(fleet.MustRun("status").Stdout)
	tab.runSteps(chromedp.Navigate(url))
	tab.evaluateText(`window.isSameDocument = true`)
	fleet.MustRun("publish", e2e.WriteRelease(t, 1, 1000), "--name", "v1", "--wait")
	const live = `^rackswarm(?s:.*)Active v1`
	tab.waitForText(live)

	tracker.SendSignal(syscall.SIGSTOP)
	tab.waitForText(`^Tracker unreachable since .* UTC: it does not respond. The data below is old(?s:.*)Active v1`)
	tracker.SendSignal(syscall.SIGCONT)
	tab.waitForText(live)

	tracker.Kill()
	tab.waitForText(`^Tracker unreachable since .* UTC: the connection failed(?s:.*)Active v1`)
	tracker.Start()
	tab.waitForText(live)
	require.Equal(t, "true", tab.evaluateText(`window.isSameDocument`))
}

func TestBrowserKeepsSelectionFocusAndInputAcrossUpdates(t *testing.T) {
	tab := startBrowser(t)
	// The servers change their order among the stragglers as they progress.
	buildSnapshot := func(firstBytes, secondBytes int64) *fleetstatus.Snapshot {
		return fixture.NewSnapshot(record.Channel{Active: v2},
			fixture.NewServer("first", fixture.WithStall(v2, firstBytes, "disk is slow")), fixture.NewServer("second", fixture.WithStall(v2, secondBytes, "no peer")))
	}
	source := newMockSource(buildSnapshot(100_000, 200_000))
	url := serveSource(t, source)
	tab.runSteps(chromedp.Navigate(url), chromedp.KeyEvent(kb.Tab+kb.Tab))
	require.Equal(t, "Servers", tab.evaluateText(`document.activeElement.textContent`))
	source.setSnapshot(buildSnapshot(100_000, 300_000))
	tab.waitForText(`Verified\s+20%`)
	require.Equal(t, "Servers", tab.evaluateText(`document.activeElement.textContent`))

	tab.evaluateText(`getSelection().selectAllChildren(document.querySelector('tr[data-key$="no peer"] td'))`)
	source.setSnapshot(buildSnapshot(600_000, 400_000))
	tab.waitForText(`Verified\s+50%(?s:.*)second.*40%(?s:.*)first.*60%`)
	require.Equal(t, "second", tab.evaluateText(`String(getSelection()).trim()`))

	tab.runSteps(chromedp.Navigate(url+"servers"), chromedp.SendKeys(chromedp.CSS("[name=search]"), "sec"))
	source.setSnapshot(buildSnapshot(700_000, 400_000))
	tab.waitForText(`first.*70%`)
	tab.runSteps(chromedp.KeyEvent(kb.Enter))
	tab.waitForText(`Servers 1 of 2`)
}

func TestBrowserKeepsTheChannelListOpenAcrossUpdates(t *testing.T) {
	tab := startBrowser(t)
	buildSnapshot := func(channelCount int) *fleetstatus.Snapshot {
		snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1))
		for index := 1; index < channelCount; index++ {
			snapshot.State.Channels[fmt.Sprint("channel-", index)] = record.Channel{Active: v1}
		}
		return snapshot
	}
	source := newMockSource(buildSnapshot(14))
	tab.runSteps(chromedp.Navigate(serveSource(t, source)))
	tab.waitForText(`All 14 channels`)
	require.Equal(t, "true", tab.evaluateText(`(document.querySelector("summary").click(), document.querySelector("details").open)`))
	source.setSnapshot(buildSnapshot(15))
	tab.waitForText(`All 15 channels`)
	require.Equal(t, "true", tab.evaluateText(`document.querySelector("details").open`))
}

// serveBehindProxy returns the URL of a reverse proxy that serves dashboardURL under a path prefix.
func serveBehindProxy(t *testing.T, dashboardURL string) string {
	t.Helper()
	target, err := url.Parse(dashboardURL)
	require.NoError(t, err)
	const prefix = "/tools/rackswarm"
	proxy := httptest.NewServer(http.StripPrefix(prefix, httputil.NewSingleHostReverseProxy(target)))
	t.Cleanup(proxy.Close)
	return proxy.URL + prefix + "/"
}

func TestBrowserKeepsBannerUntilResumedTrackerHasCaughtUp(t *testing.T) {
	t.Parallel()
	fleet := e2e.NewFleet(t)
	paused := fleet.StartTracker("--dashboard-listen", e2e.ReserveAddress(t))
	fleet.StartTracker()
	fleet.StartTracker()
	fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1")
	proxyURL := serveBehindProxy(t, "http://"+paused.Args[len(paused.Args)-1])
	tab := startBrowser(t)
	fleet.MustRun("publish", e2e.WriteRelease(t, 1, 1000), "--name", "v1", "--wait")
	tab.runSteps(chromedp.Navigate(proxyURL))
	tab.waitForText(`^rackswarm(?s:.*)Active v1`)

	paused.SendSignal(syscall.SIGSTOP)
	tab.waitForText(`^Tracker unreachable`)
	fleet.MustRun("publish", e2e.WriteRelease(t, 2, 1000), "--name", "v2", "--wait")
	// The nodes can bring the tracker no newer record until they resume too.
	others := slices.Concat(fleet.Trackers[1:], fleet.Origins, fleet.Agents)
	for _, node := range others {
		node.SendSignal(syscall.SIGSTOP)
	}
	paused.SendSignal(syscall.SIGCONT)
	tab.waitForText(`^(Tracker unreachable.*it is catching up|rackswarm)`)
	require.Contains(t, tab.evaluateText(`document.body.innerText`), "The data below is old")
	for _, node := range others {
		node.SendSignal(syscall.SIGCONT)
	}
	tab.waitForText(`^rackswarm(?s:.*)Active v2`)
	tab.evaluateText(`document.querySelector('a[href="servers"]').click()`)
	tab.waitForText(`Servers 1 of 1`)
}

func TestBrowserShowsHaltWithEachReasonWhileHeadlineIsSelected(t *testing.T) {
	tab := startBrowser(t)
	active := record.Channel{Active: v2}
	source := newMockSource(fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1)))
	tab.runSteps(chromedp.EmulateViewport(desktopWidth, viewportHeight), chromedp.Navigate(serveSource(t, source)))
	tab.evaluateText(`getSelection().selectAllChildren(document.querySelector(".headline h2"))`)

	downloading := fixture.NewSnapshot(active)
	for _, name := range []string{"a", "b", "c"} {
		downloading.Nodes = append(downloading.Nodes, fixture.NewServer(name, runsV1, fixture.WithHook(12*time.Second), fixture.WithDownload(v2, 800_000, 100_000)))
	}
	source.setSnapshot(downloading)
	tab.waitForText(`Downloading v2(?s:.*)Time left\s+39s`)

	failWith := func(status string) fixture.Option {
		return func(node *fleetstatus.NodeStatus) {
			fixture.WithActive(v2, fleetstatus.HookFailed)(node)
			node.Report.Channels[0].Reason = "activation hook failed: HTTP " + status
		}
	}
	active.Publications = fixture.ListPublications(fixture.NewRelease("v3", 3))
	source.setSnapshot(fixture.AddHalt(fixture.NewSnapshot(active,
		fixture.NewServer("a", failWith("503")), fixture.NewServer("b", failWith("401")), fixture.NewServer("c", runsV1, fixture.WithGrantRequest(v2))), v2, "a"))
	tab.waitForText(`Halted v2(?s:.*)Also v3 .* is uploading(?s:.*)\na\s.*HTTP 503\s+b\s.*HTTP 401`)
	tab.saveScreenshot("halted.png")
}

func TestBrowserShowsDeadRackOfOtherChannelAndDeadTrackerOnFirstScreen(t *testing.T) {
	tab := startBrowser(t)
	snapshot := fixture.NewSnapshot(record.Channel{Active: v1}, fixture.NewServer("a", runsV1),
		fixture.NewServer("fra/r2/voice-1", fixture.WithChannel("tts"), runsV1, fixture.WithSilence(time.Hour)),
		fixture.NewServer("fra/r3/voice-2", fixture.WithChannel("tts"), runsV1))
	snapshot.State.Channels["tts"] = record.Channel{Active: v1}
	snapshot.Group.Members = []fleetstatus.GroupMember{{Address: "a:7070", Role: "leader"}, {Address: "b:7070", Role: "follower"}, {Address: "c:7070", Role: "unreachable"}}
	pageURL := serveSource(t, newMockSource(snapshot))
	tab.runSteps(chromedp.EmulateViewport(phoneWidth, viewportHeight), chromedp.Navigate(pageURL))
	tab.waitForText(`(?s)tracker c:7070 is unreachable.*rack fra/r2 is unreachable.*tts.*1 unreachable.*Active v1`)
	require.Equal(t, "true", tab.evaluateText(`document.querySelector(".headline").getBoundingClientRect().top < innerHeight`))
	tab.saveScreenshot("warnings.png")
	tab.runSteps(chromedp.Navigate(pageURL + "servers?search=voice-1"))
	tab.waitForText(`(?s)voice-1\s+in tts.*unreachable`)
}

func TestBrowserShowsUsersTextAsText(t *testing.T) {
	const markup = `"><img id=unescaped src=x>`
	tab := startBrowser(t)
	release := fixture.NewRelease(markup, 1)
	server := fixture.NewServer(markup+"/"+markup+"/"+markup, fixture.WithChannel(markup), fixture.WithActive(release, markup), fixture.WithStall(v2, 1, markup))
	snapshot := fixture.NewSnapshot(record.Channel{}, server)
	snapshot.State.Channels = map[string]record.Channel{markup: {Active: release}}
	source := newMockSource(snapshot)
	url := serveSource(t, source)
	for _, path := range []string{"", "servers?search=" + markup, "rollouts", fmt.Sprint("report?id=", source.now.UnixMilli())} {
		tab.runSteps(chromedp.Navigate(url + path))
		require.Contains(t, tab.evaluateText(`document.querySelector("main").innerText`), markup, path)
		require.Equal(t, "null", tab.evaluateText(`document.getElementById("unescaped")`), path)
	}
}

// listLayoutFaults finds a page or table that is wider than the screen, and words that
// are broken across lines although they would fit on one.
const listLayoutFaults = `(() => {
	const faults = document.documentElement.scrollWidth > document.documentElement.clientWidth ? ["the page is too wide"] : [];
	for (const table of document.querySelectorAll(".scroll")) {
		if (table.scrollWidth > table.clientWidth) faults.push("a table is too wide");
	}
	const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
	while (texts.nextNode()) {
		const node = texts.currentNode;
		for (const word of node.data.matchAll(/\S+/g)) {
			const range = new Range();
			range.setStart(node, word.index);
			range.setEnd(node, word.index + word[0].length);
			if (word[0].length <= 25 && new Set(Array.from(range.getClientRects(), (box) => box.top)).size > 1) faults.push(word[0]);
		}
	}
	return faults;
})()`

func TestBrowserFitsThousandServersAtEachWidth(t *testing.T) {
	tab := startBrowser(t)
	for label, releaseName := range map[string]string{"short": "whisper-2030.02", "long": "whisper-large-v3-" + strings.Repeat("finetuned_", 9)} {
		source := newLargeSource(releaseName)
		url := serveSource(t, source)
		for _, width := range []int64{phoneWidth, desktopWidth} {
			tab.runSteps(chromedp.EmulateViewport(width, viewportHeight), chromedp.Navigate(url))
			reportURL := tab.evaluateText(`document.querySelector('a[href^="report"]').href`)
			for name, pageURL := range map[string]string{"overview": url, "servers": url + "servers", "rollouts": url + "rollouts", "report": reportURL} {
				tab.runSteps(chromedp.Navigate(pageURL))
				require.Empty(t, tab.evaluateText(listLayoutFaults), "%s at %d px", name, width)
				tab.saveScreenshot(fmt.Sprintf("%s-%s-%d.png", name, label, width))
			}
		}
	}
}

func (b *browser) saveScreenshot(fileName string) {
	b.t.Helper()
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
		require.NoError(b.t, err)
		require.NoError(b.t, os.WriteFile(filepath.Join(*screenshotDirectory, fileName), image, 0o600))
	}
}
