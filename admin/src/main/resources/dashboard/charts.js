// Draws the health histogram and the recorded health samples.

import { fetchResult } from "./api.js";
import { COLORS, getElement } from "./elements.js";
import { classifyHealth } from "./health.js";

const CHART_HEIGHT = 210;
const LEVEL_LABELS = { unsafe: "at risk", degraded: "to repair" };
const BACKLOG_LEVELS = ["degraded", "unsafe", "unavailable"];

const charts = new Map();

function drawChart(id, options, data) {
  const container = getElement(id);
  if (!charts.has(id)) {
    const getSize = () => ({ width: container.clientWidth, height: CHART_HEIGHT });
    charts.set(id, new uPlot({ ...getSize(), axes: [{}, { size: 80 }], ...options }, null, container));
    new ResizeObserver(() => container.clientWidth > 0 && charts.get(id).setSize(getSize())).observe(container);
  }
  charts.get(id).setData(data);
}

export function drawHistogram(counts) {
  const listPowersOfTen = (maximum) => Array.from({ length: Math.log10(maximum) + 1 }, (_, exponent) => 10 ** exponent);
  const bars = Object.entries(COLORS).map(([level, fill]) => ({ label: LEVEL_LABELS[level] ?? level, fill, width: 0, paths: uPlot.paths.bars({ size: [0.8] }), points: { show: false } }));
  const options = {
    scales: {
      x: { time: false, range: (_, minimum, maximum) => [minimum - 0.5, maximum + 0.5] },
      y: { distr: 3, range: (_, minimum, maximum) => [0.5, 2 * (maximum ?? 5)] },
    },
    axes: [{}, { size: 80, splits: (chart) => listPowersOfTen(chart.scales.y.max), filter: (_, splits) => splits }],
    series: [{ label: "live pieces" }, ...bars],
  };
  const selectCounts = (level) => counts.map((count, health) => (count > 0 && classifyHealth(health) === level ? count : null));
  drawChart("histogram", options, [[...counts.keys()], ...Object.keys(COLORS).map(selectCounts)]);
}

// A sample holds until the next one, and the last one until now. Unknown health is a grey band,
// hidden at first for five-minute peaks, because under churn most of them include an unknown second.
export async function refreshTimeline(id, range) {
  const recorded = await fetchResult("samples", { range });
  const samples = [...recorded, ...recorded.slice(-1).map((last) => ({ ...last, time: Math.max(Date.now(), new Date(last.time)) }))];
  const createSeries = (style) => ({ width: 2, paths: uPlot.paths.stepped({ align: 1 }), points: { show: false }, ...style });
  const options = {
    scales: { y: { range: (_, minimum, maximum) => [0, Math.max(10, maximum * 1.1)] }, unknown: { range: [0, 1] } },
    series: [
      {},
      ...BACKLOG_LEVELS.map((level) => createSeries({ label: LEVEL_LABELS[level] ?? level, stroke: COLORS[level] })),
      createSeries({ label: "unknown", show: range === "recent", scale: "unknown", width: 0, fill: "#56627333" }),
    ],
  };
  drawChart(id, options, [
    samples.map((sample) => new Date(sample.time) / 1000),
    ...BACKLOG_LEVELS.map((level) => samples.map((sample) => sample[`${level}_chunks`])),
    samples.map((sample) => (sample.health_known ? 0 : 1)),
  ]);
}
